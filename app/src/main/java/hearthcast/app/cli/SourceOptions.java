package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.Sha256;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Input.Flag;
import hearthcast.publisher.read.Input.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code publish} reaches a package over HTTP, and what it may take on trust there. */
final class SourceOptions {
    @Mixin
    HeaderOptions headers = new HeaderOptions();

    /**
     * Lets a package lie on several hosts. Off, since a playlist could otherwise send the publisher to any address.
     * Name each host that the package really uses. It adds a function, and no gain was measured. See
     * journal/switches.md.
     */
    @Option(
            names = "--allow-host",
            paramLabel = "HOST[:PORT]",
            split = ",",
            description = "A further host that URIs and redirects may lead to. May be repeated.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--ca-cert", paramLabel = "FILE", description = "Trusts these PEM certificates, not the system's.")
    @Nullable
    Path authorities;

    /**
     * Lets a title with guarded keys play with no key server. Off, since a key that has reached homes cannot be taken
     * back. Turn it on if every enrolled home may watch. The gain was not measured. See
     * journal/bugs/known_key_copied_by_guess.md.
     */
    @Option(
            names = "--copy-keys",
            description = "Gives every enrolled home the keys, also those that the source guards.")
    boolean copyKeys;

    /**
     * Keeps all of a fetched title's keys from homes. Off, since the title then stops when its source does. Turn it on
     * if players bring their own credentials. The gain was not measured. See journal/bugs/token_in_key_uri.md.
     */
    @Option(names = "--leave-keys", description = "Gives players the keys' URLs, without the publisher's query.")
    boolean leaveKeys;

    /**
     * Keeps the source's paths, which a fallback needs in mid-play, and its links and unknown tags. Off, since a token may
     * stand in any of them, and would reach every home. Turn it on if only queries and headers guard the source's files,
     * and its links are no secret. No gain was measured. See journal/private-sources.md.
     */
    @Option(
            names = "--public-urls",
            description = "The source's paths, links and tags hold no tokens, so players get them as written.")
    boolean publicUrls;

    /**
     * Publishes subtitles of a format that is not known, and keys that players unwrap. Off, since a source's error message
     * would then be published as such a file. Turn it on when publish refuses a file that is right. It lifts a refusal, and no
     * gain was measured. See journal/accepting-by-structure.md.
     */
    @Option(names = "--any-format", description = "Publishes fetched files and keys without checking what they hold.")
    boolean anyFormat;

    /**
     * Lets a private source's links lead players to a key server, an ad server or a clock. Off, since a link may hold a
     * token. Name each host whose links every home may see. No gain was measured. See journal/private-sources.md.
     */
    @Option(
            names = "--link-host",
            paramLabel = "HOST[:PORT]",
            split = ",",
            description = "A host whose links players may see, as a key server's. May be repeated.")
    List<String> linkHosts = new ArrayList<>();

    /**
     * Keeps a token from homes that nothing shows to be one, such as a folder with an ordinary name. Off, since only the
     * operator knows. Name each such token. No gain was measured. See journal/cannot-tell-in-publishing.md.
     */
    @Option(
            names = "--secret",
            paramLabel = "WORD",
            description = "A token that no home may see, as a folder of the URL may be. May be repeated.")
    List<String> secretWords = new ArrayList<>();

    /**
     * Publishes a package whose keys' URLs, ads or versions are other at each reading. Off, since one that is being replaced
     * looks the same, and would not play. Turn it on for a source that stamps its key server's URLs, or picks ads for each
     * session. No gain was measured. See journal/changing-sources.md.
     */
    @Option(
            names = "--source-varies",
            description = "The source's manifests differ at each reading, though its files do not.")
    boolean sourceVaries;

    /**
     * Reads a server that states no lengths. Off, since an answer that breaks off then looks whole. Turn it on if that
     * server cannot be changed, and the line to it is sound. No gain was measured. See journal/changing-sources.md.
     */
    @Option(
            names = "--accept-unframed",
            description = "Takes an answer with no length and no chunks for the whole file.")
    boolean acceptUnframed;

    /**
     * Lets a live MPD open with files that were made before it. Off, since an encoder's last run leaves just such files.
     * Turn it on for a channel that plays stored files. No gain was measured. See journal/changing-sources.md.
     */
    @Option(names = "--stored-opening", description = "A live MPD's first period has files older than its start.")
    boolean storedOpening;

    Input input(List<String> manifests, ClusterDir cluster) {
        if (copyKeys && leaveKeys) {
            throw new BadInput("--copy-keys goes without --leave-keys");
        }
        Map<Flag, Boolean> flags = Map.of(
                Flag.PUBLIC_URLS,
                publicUrls,
                Flag.ANY_FORMAT,
                anyFormat,
                Flag.SOURCE_VARIES,
                sourceVaries,
                Flag.ACCEPT_UNFRAMED,
                acceptUnframed,
                Flag.STORED_OPENING,
                storedOpening);
        return new Input(
                manifests,
                SourceAccess.of(Input.url(manifests.getFirst()), hosts, headers.all(), HeaderOptions.text(authorities)),
                copyKeys ? Keys.ALL : leaveKeys ? Keys.LOCAL_FILES : Keys.OPEN_FILES,
                flags.keySet().stream().filter(flags::get).collect(Collectors.toSet()),
                linkHosts.stream().map(SourceAccess::parseHost).toList(),
                secretWords,
                Sha256.hex(cluster.manifestSigningKey().getEncoded()));
    }
}
