package hearthcast.box.gateway;

import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Uris;
import java.util.function.UnaryOperator;

/**
 * One pass over a media playlist, which sees VLC 3 over two things at which it quits, from any server. One is a gap that is the
 * last entry, so that is left out until something follows it. The other is a discontinuity in fMP4, after which it needs the
 * initialisation again and does not ask for it. So that segment gets a URL that brings it. See journal/bugs/vlc_quits_at_gap.md.
 */
final class VlcPlaylist implements UnaryOperator<String> {
    /** The lines since the last segment that was no gap. */
    private final StringBuilder held = new StringBuilder();

    private final String path;
    private final boolean isLive;
    private String mapTag = "";
    private boolean hasSegment;
    private boolean isMp4;
    private boolean isEncrypted;
    private boolean isGap;
    private boolean isRange;

    /** Whether no segment has come since the last discontinuity. */
    private boolean isOpening;

    VlcPlaylist(String path, boolean isLive) {
        this.path = path;
        this.isLive = isLive;
    }

    static boolean isNeededFor(Document head) {
        return !head.isXml() && (head.text().contains(Rungs.MAP) || head.text().contains("#EXT-X-GAP"));
    }

    @Override
    public String apply(String lines) {
        StringBuilder text = new StringBuilder();
        for (PlaylistLine line : PlaylistLine.split(lines)) {
            switch (line.tag()) {
                case "EXT-X-MAP" -> {
                    isMp4 = true;
                    mapTag = isLive ? Target.mapTag(path, line) : "";
                }
                case "EXT-X-KEY" -> isEncrypted = !"NONE".equals(line.attribute("METHOD"));
                case "EXT-X-DISCONTINUITY" -> isOpening = true;
                case "EXT-X-GAP" -> isGap = true;
                case "EXT-X-BYTERANGE" -> isRange = true;
                default -> {}
            }
            boolean isSegment = line.isUri() && !isGap;
            held.append(isSegment ? uriOf(line) : line.text()).append('\n');
            if (isSegment || !hasSegment || line.tag().equals("EXT-X-ENDLIST")) {
                text.append(held);
                held.setLength(0);
            }
            hasSegment |= isSegment;
            isOpening &= !isSegment;
            isGap &= !line.isUri();
            isRange &= !line.isUri();
        }
        return text.toString();
    }

    private String uriOf(PlaylistLine segment) {
        boolean bringsMap = isMp4 && isOpening && !isEncrypted && !isRange;
        return bringsMap && Uris.isPlainRelative(segment.text().strip())
                ? Target.marked(AutoPlaylists.renamed(segment.text()), Target.OPENING + mapTag)
                : segment.text();
    }
}
