package hearthcast.publisher.upload;

import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.origin.host.Links;
import hearthcast.origin.host.OriginRoutes;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** The publisher's side of the links by which origins read in-place titles. Thread-safe. */
public final class OriginLinks {
    private static final int TITLES_PER_CALL = 200;

    private final OriginCalls calls;
    private final Headway headway;

    OriginLinks(OriginCalls calls, Headway headway) {
        this.calls = calls;
        this.headway = headway;
    }

    /** Stores links of one title, in place of any that state the same. The access replaces the title's. */
    public void link(int title, SourceAccess access, List<SourceLink> links) throws IOException {
        link(title, access, links, false);
    }

    /** With {@code areMoreToCome}, the title's other links keep the access that they came with. */
    public void link(int title, SourceAccess access, List<SourceLink> links, boolean areMoreToCome) throws IOException {
        byte[] json = linksToJson(title, access, links);
        calls.onAny(
                title,
                OriginCalls.HUNG_WRITE,
                origin -> calls.call(origin, "PUT", OriginRoutes.LINKS + (areMoreToCome ? "?more=1" : ""), json));
        headway.onStored();
    }

    /** Like {@link OriginClient#putAt}. */
    public void linkAt(String origin, int title, SourceAccess access, List<SourceLink> links, boolean isNeeded)
            throws IOException {
        calls.call(calls.named(origin), "PUT", OriginRoutes.LINKS, linksToJson(title, access, links), isNeeded);
    }

    private static byte[] linksToJson(int title, SourceAccess access, List<SourceLink> links) {
        return Json.MAPPER.writeValueAsBytes(new Links(title, new Links.Permit(access, 0, List.of()), links));
    }

    /** Gives one origin new headers for in-place titles. Returns how many of them read from the headers' hosts. */
    public int replaceHeaders(Server origin, List<Integer> titles, List<SourceAccess.Header> headers)
            throws IOException {
        int changed = 0;
        for (List<Integer> some :
                titles.stream().gather(Gatherers.windowFixed(TITLES_PER_CALL)).toList()) {
            byte[] json = Json.MAPPER.writeValueAsBytes(new Links.NewHeaders(some, headers));
            changed += Json.MAPPER.readValue(calls.call(origin, "PUT", OriginRoutes.HEADERS, json), int[].class).length;
        }
        return changed;
    }

    /** Of these links of one title, the keys that each origin in reach would read from the same place in the same way, by its name. */
    public Map<String, Set<Long>> linked(int title, SourceAccess access, Map<Long, Location> places)
            throws IOException {
        List<List<Long>> parts = places.keySet().stream()
                .sorted()
                .gather(Gatherers.windowFixed(OriginClient.HASHES_PER_CALL))
                .toList();
        return calls
                .onEach(origin -> {
                    Set<Long> same = new HashSet<>();
                    for (List<Long> keys : parts) {
                        byte[] json = calls.call(
                                origin,
                                "POST",
                                OriginRoutes.LINK_COPIES + "?title=" + title,
                                Json.MAPPER.writeValueAsBytes(keys));
                        Links held = Json.MAPPER.readValue(json, Links.class);
                        held.links().stream()
                                .filter(link -> link.location().equals(places.get(link.key()))
                                        && held.permit().accessFor(link).equals(access))
                                .forEach(link -> same.add(link.key()));
                    }
                    return Map.entry(origin.name(), same);
                })
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Changes whenever an in-place title's URLs or headers do, by the word of the origins in reach. */
    public long linksVersion(int title) throws IOException {
        return calls.onEach("GET", OriginRoutes.LINKS + "?title=" + title, new byte[0]).stream()
                .mapToLong(json -> Json.MAPPER
                        .readValue(json, Links.Summary.class)
                        .permit()
                        .stamp())
                .max()
                .orElseThrow();
    }
}
