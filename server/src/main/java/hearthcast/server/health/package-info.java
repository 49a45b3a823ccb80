/**
 * Health as homes see it. Each scheduler keeps a sample of their {@link hearthcast.server.health.Voices}. Control's leader collects
 * those and is the {@link hearthcast.server.health.Judge}, whose findings the status command, the dashboard and the alerts show.
 */
@NullMarked
package hearthcast.server.health;

import org.jspecify.annotations.NullMarked;
