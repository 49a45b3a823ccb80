/** The operator's table of ISPs: as a file, on its way between servers, and on a scheduler's disk. */
@NullMarked
package hearthcast.server.isp;

import org.jspecify.annotations.NullMarked;
