/** Signed manifests, and the assembly of a segment from sources that are not trusted. */
@NullMarked
package hearthcast.media;

import org.jspecify.annotations.NullMarked;
