package hearthcast.protocol.auth;

/** What enrolment gives a home: its id, and a key that works for no other home. */
public record Credentials(long id, int epoch, Key key) {}
