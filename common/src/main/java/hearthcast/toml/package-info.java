/** Reads the TOML files that people write, with complaints that name the line and key. */
@NullMarked
package hearthcast.toml;

import org.jspecify.annotations.NullMarked;
