/** The scheduler, origin and box as processes: each puts a core on a loop and gives it disks and an admin port. */
@NullMarked
package hearthcast.role;

import org.jspecify.annotations.NullMarked;
