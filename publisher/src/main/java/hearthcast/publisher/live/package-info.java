/** What the manifests of a live title share, in either format: its files, tracks and numbers. */
@NullMarked
package hearthcast.publisher.live;

import org.jspecify.annotations.NullMarked;
