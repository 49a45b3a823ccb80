package hearthcast.core.catalog;

/** A node's latest copy of what control has signed. Both calls are cheap and return immutable values. */
public interface Directory {
    Topology topology();

    Catalog catalog();
}
