package hearthcast.box.gateway;

import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Uris;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the playlists of an automatic stream. They are those of a rung, with {@link Target#AUTO} before each name. */
final class AutoPlaylists {
    private static final Pattern BANDWIDTH = Pattern.compile("(?<=[:,]\\s?(?:AVERAGE-)?BANDWIDTH=)[0-9]+");

    private AutoPlaylists() {}

    /** @param ladder its top track, or -1 */
    private record Variant(PlaylistLine tag, PlaylistLine uri, int ladder) {
        /** A rung with another codec, as of its sound, may be the only one that a player can decode. */
        boolean standsFor(Variant other) {
            return ladder == other.ladder && codecs().equals(other.codecs());
        }

        /** The lines of its automatic stream. */
        String twin() {
            return justAbove(tag) + "\n" + automatic(uri.text()) + "\n";
        }

        /** Only the top rung's are known to cover those of every other. */
        Variant withCodecsOf(Variant top) {
            String own = tag.attribute("CODECS");
            String wider = top.tag.attribute("CODECS");
            return own == null || wider == null
                    ? this
                    : new Variant(new PlaylistLine(0, tag.text().replace(own, wider)), uri, ladder);
        }

        private Set<String> codecs() {
            return Stream.of(Objects.requireNonNullElse(tag.attribute("CODECS"), "")
                            .split(",", -1))
                    .map(codec -> codec.strip().split("\\.", 2)[0])
                    .collect(Collectors.toSet());
        }
    }

    /**
     * A top playlist with an automatic stream for each ladder that can have one for this player. Each comes before its ladder, since
     * players start with the first, and claims one bit a second more than the top rung, since players climb to the highest.
     * Other ladders stay as they were published. A page's script adapts, and would stall on a rung that has become too dear while
     * it was there, so for it each rung between the top and the lowest has such a stream too.
     *
     * @param keepsRungs whether its ladder's variants stay too, for a menu of qualities, a small screen or a weak home network
     */
    static Document top(Document published, String path, Rungs rungs, Player player, boolean keepsRungs) {
        List<PlaylistLine> lines = PlaylistLine.split(published.text());
        List<Variant> variants = new ArrayList<>();
        List<Variant> tops = new ArrayList<>();
        List<Variant> middles = new ArrayList<>();
        PlaylistLine tag = null;
        for (PlaylistLine line : lines) {
            tag = line.tag().equals("EXT-X-STREAM-INF") ? line : tag;
            if (tag != null && line.isUri()) {
                String playlist = Rungs.resolve(path, line.text());
                variants.add(new Variant(tag, line, rungs.ladderOf(playlist)));
                if (rungs.isOffered(playlist, player)) {
                    (rungs.isTop(playlist) ? tops : middles).add(variants.getLast());
                }
            }
        }
        Map<PlaylistLine, String> before = new HashMap<>();
        Set<PlaylistLine> replaced = new HashSet<>();
        for (Variant top : tops) {
            Variant first = variants.stream()
                    .filter(each -> each.ladder == top.ladder)
                    .findFirst()
                    .orElseThrow();
            before.merge(first.tag, top.twin(), String::concat);
            variants.stream().filter(top::standsFor).forEach(rung -> replaced.addAll(List.of(rung.tag, rung.uri)));
        }
        for (Variant middle : keepsRungs ? middles : List.<Variant>of()) {
            tops.stream()
                    .filter(top -> top.standsFor(middle))
                    .findFirst()
                    .ifPresent(top ->
                            before.merge(middle.tag, middle.withCodecsOf(top).twin(), String::concat));
        }
        StringBuilder text = new StringBuilder();
        for (PlaylistLine line : lines) {
            text.append(before.getOrDefault(line, ""));
            if (keepsRungs || !replaced.contains(line)) {
                text.append(line.text()).append('\n');
            }
        }
        return tops.isEmpty() ? published : Document.of(text.toString());
    }

    /**
     * A live ladder can stop being fit to mix, while a segment's URL must never change. So each segment there keeps its published
     * URL only if it cannot be sent whole behind its initialisation: it is a range of a file, or an MP4 that is encrypted or that
     * the player would fail on.
     */
    static Document media(Document published, String path, Rungs rungs, Player player) {
        boolean isLive = rungs.title().live();
        return rungs.mayBeFollowed(path, player)
                ? published.edited(() -> new Renaming(path, isLive, player))
                : published;
    }

    /** One pass over a media playlist. */
    private static final class Renaming implements UnaryOperator<String> {
        private final String path;
        private final boolean isLive;
        private final Player player;
        private String auto = Target.PLAIN;
        private boolean isRange;
        private boolean isEncrypted;

        Renaming(String path, boolean isLive, Player player) {
            this.path = path;
            this.isLive = isLive;
            this.player = player;
        }

        @Override
        public String apply(String lines) {
            StringBuilder text = new StringBuilder();
            for (PlaylistLine line : PlaylistLine.split(lines)) {
                String uri = Objects.requireNonNullElse(line.uri(), "");
                switch (line.tag()) {
                    case "EXT-X-BYTERANGE" -> isRange = true;
                    case "EXT-X-MAP" -> auto = Target.MP4 + (isLive ? Target.mapTag(path, line) : "");
                    case "EXT-X-KEY" -> isEncrypted = !"NONE".equals(line.attribute("METHOD"));
                    default -> {}
                }
                boolean isMp4 = !auto.equals(Target.PLAIN);
                boolean isOurs = Uris.isPlainRelative(uri) && player.takesMixedRungs(isMp4);
                if (isOurs && line.tag().equals("EXT-X-MAP")) {
                    text.append(line.withUri(Target.marked(uri, Target.OWN_MAP)).text());
                } else {
                    boolean canBeSent = line.isUri() && !isRange && !(isMp4 && isEncrypted);
                    text.append(isOurs && canBeSent ? Target.marked(renamed(uri), auto) : line.text());
                }
                text.append('\n');
                isRange &= !line.isUri();
            }
            return text.toString();
        }
    }

    private static String justAbove(PlaylistLine variant) {
        return BANDWIDTH
                .matcher(variant.appendingTo("STABLE-VARIANT-ID", "-auto").text())
                .replaceAll(
                        bits -> new BigInteger(bits.group()).add(BigInteger.ONE).toString());
    }

    /** The automatic stream's URI for a published playlist. */
    static String automatic(String line) {
        return Target.marked(renamed(line), Target.PLAIN);
    }

    static String renamed(String line) {
        String uri = line.strip();
        int name = Uris.path(uri).lastIndexOf('/') + 1;
        return uri.substring(0, name) + Target.AUTO + uri.substring(name);
    }
}
