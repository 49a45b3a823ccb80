/** Replays a trace of when boxes were online through the product's predictor, and measures how well it foresaw departures. */
@NullMarked
package hearthcast.lab.availability;

import org.jspecify.annotations.NullMarked;
