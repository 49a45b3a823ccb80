/** Reads a packager's output from a folder or over HTTP: files, URLs, tokens, playlists and MPDs. */
@NullMarked
package hearthcast.publisher.read;

import org.jspecify.annotations.NullMarked;
