package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.server.bootstrap.Refounding;
import hearthcast.server.bootstrap.Replicas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;

/** A backup of control: its whole state as JSON, in gzip for the checksum. It holds the master keys. */
public final class ControlBackup {

    record Content(int format, UUID cluster, ControlState.Image state) {}

    private ControlBackup() {}

    /** Writes a new file, which only its owner can read, and which appears complete or not at all. */
    public static void save(ControlClient control, Path file) throws IOException {
        DurableFiles.requireNew(file);
        DurableFiles.write(file, control.backup());
    }

    /**
     * Checks the whole file, then founds stopped replicas anew from it.
     *
     * @param dataDirs the replicas to restore on this host
     * @return where the earlier data went
     */
    public static List<Path> restore(Path file, ClusterDir cluster, Map<Server, Path> dataDirs) throws IOException {
        Content content = readOf(cluster.clusterId(), file);
        if (Replicas.isAnyRunning(cluster, cluster.spec().controls())) {
            throw new BadInput("control is running; stop all three replicas before restoring");
        }
        return Refounding.found(cluster.clusterId(), dataDirs, _ -> ControlState.fromBackup(content.state));
    }

    /** Whether the file is in gzip, as no other backup is. It must then be a sound one of this cluster. */
    public static boolean isOne(Path file, UUID cluster) {
        try (InputStream stored = Files.newInputStream(file);
                InputStream _ = new GZIPInputStream(stored)) {
            var _ = readOf(cluster, file);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static Content readOf(UUID cluster, Path file) throws IOException {
        Content content = read(file);
        if (!content.cluster.equals(cluster)) {
            throw new BadInput(file + " is a backup of another cluster");
        }
        return content;
    }

    static byte[] encode(UUID cluster, ControlState.Image state) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(Json.MAPPER.writeValueAsBytes(new Content(state.format(), cluster, state)));
        }
        return bytes.toByteArray();
    }

    static Content read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new BadInput(file + " is a folder, not a backup of control");
        }
        try (InputStream stored = Files.newInputStream(file)) {
            return decode(stored, file);
        }
    }

    private static Content decode(InputStream stored, Path file) {
        try (InputStream in = new GZIPInputStream(stored)) {
            byte[] json = in.readAllBytes();
            int format = Json.MAPPER.readTree(json).path("format").asInt(0);
            if (format > ControlState.IMAGE_FORMAT) {
                throw new BadInput(
                        file + " has format version " + format + "; this program reads " + ControlState.IMAGE_FORMAT);
            }
            return Json.MAPPER.readValue(json, Content.class);
        } catch (IOException | JacksonException e) {
            throw new BadInput(file + " is not a backup of control, or is damaged", e);
        }
    }
}
