/** Signed manifests, and the assembly of a segment from sources that are not trusted. */
@NullMarked
package hearthcast.transport.media;

import org.jspecify.annotations.NullMarked;
