package hearthcast.publisher.upload;

/** Where titles are published. */
public interface Destination {
    EditionCatalogue catalogue();

    EditionStore store();

    EditionFence fence();
}
