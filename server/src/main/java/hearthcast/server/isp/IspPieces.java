package hearthcast.server.isp;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.common.io.Sha256;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A table as servers store it and pass it on: gzipped, and cut into pieces that each fit an entry of control's log. The
 * signed settings name the pieces by their hashes, so any server may supply them. No pieces stand for no table.
 */
public final class IspPieces {
    public static final int MAX_BYTES = 512 << 10;

    private static final String ROUTE = "/isps/piece";
    private static final int FORMAT = 1;

    private IspPieces() {}

    public static List<byte[]> pack(IspTable table) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(packed)))) {
            out.writeByte(FORMAT);
            out.writeInt(table.size());
            Map<Locality, Integer> numbers = new HashMap<>();
            for (int row = 0; row < table.size(); row++) {
                write(table.prefix(row), out);
                write(table.locality(row), numbers, out);
            }
        }
        byte[] all = table.size() == 0 ? new byte[0] : packed.toByteArray();
        return IntStream.iterate(0, from -> from < all.length, from -> from + MAX_BYTES)
                .mapToObj(from -> Arrays.copyOfRange(all, from, Math.min(all.length, from + MAX_BYTES)))
                .toList();
    }

    public static IspTable unpack(List<byte[]> pieces) throws IOException {
        if (pieces.isEmpty()) {
            return IspTable.NONE;
        }
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        pieces.forEach(all::writeBytes);
        try (DataInputStream in = new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(new ByteArrayInputStream(all.toByteArray()))))) {
            int rows = in.readByte() == FORMAT ? in.readInt() : -1;
            if (rows < 0 || rows > IspTable.MAX_ROWS) {
                throw new IOException("the table of ISPs has a format that this program does not know");
            }
            IspTable.Builder table = new IspTable.Builder(rows);
            List<Locality> known = new ArrayList<>();
            for (int row = 0; row < rows; row++) {
                table.add(readPrefix(in), readLocality(in, known));
            }
            return table.build();
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("the table of ISPs is damaged", e);
        }
    }

    /** Supplies the pieces that {@code held} gives for their hashes. */
    public static void serve(AdminServer admin, Function<String, byte @Nullable []> held) {
        admin.route("GET", ROUTE, Access.SERVER, 0, request -> {
            byte[] piece = held.apply(request.query("hash"));
            if (piece == null) {
                throw new IOException("this server does not have that table of ISPs");
            }
            return AdminReply.bytes(piece);
        });
    }

    public static byte[] fetch(AdminClient client, URI server, String hash) throws IOException {
        try {
            return checked(hash, client.send(server.resolve(ROUTE + "?hash=" + hash), "GET", new byte[0], MAX_BYTES));
        } catch (BadInput refusal) {
            throw new IOException(refusal.getMessage(), refusal);
        }
    }

    static byte[] checked(String hash, byte[] piece) throws IOException {
        if (!Sha256.hex(piece).equals(hash)) {
            throw new IOException("a piece of the table of ISPs does not match its hash");
        }
        return piece;
    }

    private static void write(Prefix prefix, DataOutputStream out) throws IOException {
        out.writeBoolean(prefix.isIpv6());
        if (prefix.isIpv6()) {
            out.writeLong(prefix.high());
            out.writeLong(prefix.low());
        } else {
            out.writeInt((int) (prefix.high() >>> Integer.SIZE));
        }
        out.writeByte(prefix.length());
    }

    private static Prefix readPrefix(DataInputStream in) throws IOException {
        return in.readBoolean()
                ? new Prefix(true, in.readLong(), in.readLong(), in.readUnsignedByte())
                : Prefix.ofIpv4(in.readInt(), in.readUnsignedByte());
    }

    /** Each is spelled out once, and then goes by its number. */
    private static void write(Locality locality, Map<Locality, Integer> numbers, DataOutputStream out)
            throws IOException {
        Integer number = numbers.putIfAbsent(locality, numbers.size());
        out.writeInt(number == null ? numbers.size() - 1 : number);
        if (number == null) {
            out.writeUTF(locality.isp());
            out.writeShort(locality.region());
            out.writeBoolean(locality.lends());
            out.writeBoolean(locality.crosses());
        }
    }

    private static Locality readLocality(DataInputStream in, List<Locality> known) throws IOException {
        int number = in.readInt();
        if (number == known.size()) {
            known.add(new Locality(in.readUTF(), in.readShort(), in.readBoolean(), in.readBoolean()));
        }
        return known.get(number);
    }
}
