/** What all the processes of a drill share: its plan, its clock, the state of its links, and its synthetic titles. */
@NullMarked
package hearthcast.lab.rig;

import org.jspecify.annotations.NullMarked;
