package hearthcast.box.gateway;

import hearthcast.client.directory.Played;
import hearthcast.client.index.FallbackUrl;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway stands beside the operator's CDN. Its fetcher is to fail with {@link hearthcast.client.CutOffException}
 * for a title that has a fallback, and only when no scheduler answers.
 *
 * @param fallbacks by edition
 * @param isLeftOut whether this home is to play from the fallback wherever there is one
 * @param played gets what the fetcher does not see: play from this home's memory or disk, and from the fallback
 */
public record Pilot(IntFunction<@Nullable FallbackUrl> fallbacks, BooleanSupplier isLeftOut, Played played) {}
