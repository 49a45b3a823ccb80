package hearthcast.server.control;

/**
 * What a command came to.
 *
 * @param version of the first directory that shows it
 * @param value an id, for the commands that make one
 * @param refusal why nothing changed, or empty
 */
record Outcome(long request, long version, long value, String refusal) {}
