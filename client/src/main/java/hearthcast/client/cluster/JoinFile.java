package hearthcast.client.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that a box is given: where to enrol, the public keys to check servers by, and the enrolment token.
 *
 * @param authority the certificate of the cluster's first authority. The public keys are the first ones too.
 * @param controls where to enrol
 * @param regions where each region's boxes find their first directory
 * @param regionNames in the same order; empty in a file from version 0.1.0
 * @param rotations those made before the file was written; a node fetches later ones
 * @param foundedMs when {@code init} ran, or 0 if that was before 0.5.0
 */
public record JoinFile(
        int format,
        UUID cluster,
        byte[] authority,
        byte[] directoryPublicKey,
        byte[] manifestPublicKey,
        String enrolmentToken,
        List<URI> controls,
        List<List<URI>> regions,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> regionNames,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rotation> rotations,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long foundedMs) {
    static final int FORMAT = 1;

    /** Of all the other fields, known or not, however they are laid out. Files of earlier versions have none. */
    private static final String CHECKSUM = "checksum";

    private static final String DAMAGED = " is not a join file, or is damaged";

    public static JoinFile read(Path file) {
        JoinFile join = readUnchecked(file);
        try {
            join.trust();
            return join;
        } catch (IllegalArgumentException e) {
            throw new BadInput(file + DAMAGED, e);
        }
    }

    /** Checks no key or signature. */
    static JoinFile readUnchecked(Path file) {
        if (Files.notExists(file)) {
            throw new BadInput(file + " does not exist; `hearthcast init` writes it as join.json");
        }
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new BadInput(file + " is not a file that this user may read");
        }
        try {
            ObjectNode fields = Json.MAPPER.readValue(file, JsonNode.class) instanceof ObjectNode object
                    ? object
                    : Json.MAPPER.createObjectNode();
            JsonNode stated = fields.remove(CHECKSUM);
            if (stated != null && !checksum(fields).equals(stated.stringValue(""))) {
                throw new BadInput(file + " is damaged: it does not match its checksum. Copy it again, or if you"
                        + " changed it on purpose, remove \"checksum\".");
            }
            JoinFile join = Json.MAPPER.treeToValue(fields, JoinFile.class);
            if (join.format != FORMAT || join.controls.isEmpty()) {
                throw new BadInput(file + " is not a join file of format " + FORMAT);
            }
            return join;
        } catch (JacksonException e) {
            throw new BadInput(file + DAMAGED, e);
        }
    }

    /** The plain HTTP addresses at which each region's schedulers serve the directory. */
    public static List<List<URI>> directories(ClusterSpec spec) {
        return spec.regions().stream()
                .map(region -> uris("http", region.schedulers()))
                .toList();
    }

    /** The addresses at which control's replicas serve homes. */
    public static List<URI> controls(ClusterSpec spec) {
        return uris("https", spec.controls());
    }

    private static List<URI> uris(String scheme, List<Server> servers) {
        return servers.stream()
                .flatMap(server -> server.hosts().stream().map(host -> Hosts.uri(scheme, host, server.port())))
                .toList();
    }

    /** Those that a directory lists, and then this file's own, since either may be the older. */
    public List<URI> controlsAnd(List<URI> listed) {
        return Stream.concat(listed.stream(), controls.stream()).distinct().toList();
    }

    public Trust trust() {
        return Trust.initial(
                        cluster,
                        Map.of(
                                KeyKind.CERTIFICATE,
                                authority,
                                KeyKind.DIRECTORY,
                                directoryPublicKey,
                                KeyKind.MANIFEST,
                                manifestPublicKey))
                .following(rotations);
    }

    /** Checks servers and shows no certificate. It follows no later rotation. */
    public Tls tls() {
        return new TrustStore(this).tls();
    }

    JoinFile with(Trust trust) {
        return new JoinFile(
                format,
                cluster,
                authority,
                directoryPublicKey,
                manifestPublicKey,
                enrolmentToken,
                controls,
                regions,
                regionNames,
                trust.rotations(),
                foundedMs);
    }

    public JoinFile with(ClusterSpec spec, String token) {
        return new JoinFile(
                format,
                cluster,
                authority,
                directoryPublicKey,
                manifestPublicKey,
                token,
                controls(spec),
                directories(spec),
                spec.regionNames(),
                rotations,
                foundedMs);
    }

    public void write(Path file) throws IOException {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        fields.put(CHECKSUM, checksum(fields));
        DurableFiles.write(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(fields));
    }

    private static String checksum(ObjectNode fields) {
        return Sha256.hex(Json.MAPPER
                .writer()
                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .writeValueAsBytes(fields));
    }
}
