package hearthcast.transport.media;

import java.net.URI;

/** Where a segment's content lies in the service's own store. Its manifest gives the length. */
public record Location(URI url, long offset) {}
