/** Follows live HLS playlists, and writes those that players get. */
@NullMarked
package hearthcast.publisher.hls;

import org.jspecify.annotations.NullMarked;
