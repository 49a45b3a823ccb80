/** The operator's dashboard: it polls servers and a sample of homes, keeps ten minutes of figures, and serves a page. */
@NullMarked
package hearthcast.server.dashboard;

import org.jspecify.annotations.NullMarked;
