package hearthcast.core.viewer;

/** One ask of a search: whom to ask, and how much to settle for. */
record Step(long shard, boolean abroad, boolean central, boolean lastResort) {}
