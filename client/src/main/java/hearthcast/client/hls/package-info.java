/** The viewer library's aids for playing a track, under the names by which applications import them. */
@NullMarked
package hearthcast.client.hls;

import org.jspecify.annotations.NullMarked;
