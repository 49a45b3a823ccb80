/** Reads the TOML files that people write, with complaints that name the line and key. */
@NullMarked
package hearthcast.common.toml;

import org.jspecify.annotations.NullMarked;
