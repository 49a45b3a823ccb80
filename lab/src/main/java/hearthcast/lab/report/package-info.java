/** Turns a checked run into its report: figures as JSON, counts per second as CSV, and a page of plots. */
@NullMarked
package hearthcast.lab.report;

import org.jspecify.annotations.NullMarked;
