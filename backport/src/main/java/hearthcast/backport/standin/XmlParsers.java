package hearthcast.backport.standin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerFactory;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.DOMImplementation;
import org.w3c.dom.Document;
import org.xml.sax.EntityResolver;
import org.xml.sax.ErrorHandler;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Android's XML parser, which has none of the JDK's settings. This one always refuses a document type, before it reads any. */
public final class XmlParsers extends DocumentBuilderFactory {
    private static final String NO_DOCTYPE = "http://apache.org/xml/features/disallow-doctype-decl";

    @StaticOf(DocumentBuilderFactory.class)
    public static DocumentBuilderFactory newDefaultInstance() {
        return new XmlParsers();
    }

    @Override
    public DocumentBuilder newDocumentBuilder() throws ParserConfigurationException {
        DocumentBuilderFactory own = DocumentBuilderFactory.newInstance();
        own.setCoalescing(isCoalescing());
        own.setIgnoringComments(isIgnoringComments());
        own.setNamespaceAware(isNamespaceAware());
        return new Wary(own.newDocumentBuilder());
    }

    /** Android has no limits on entities to lift. */
    @Override
    public void setAttribute(String name, Object value) {
        if (!value.equals(getAttribute(name))) {
            throw new IllegalArgumentException(name);
        }
    }

    @Override
    public Object getAttribute(String name) {
        if (!name.matches("jdk\\.xml\\.\\w+EntitySizeLimit")) {
            throw new IllegalArgumentException(name);
        }
        return "0";
    }

    @Override
    public void setFeature(String name, boolean value) throws ParserConfigurationException {
        if (value != getFeature(name)) {
            throw new ParserConfigurationException(name);
        }
    }

    @Override
    public boolean getFeature(String name) {
        return name.equals(NO_DOCTYPE);
    }

    /** Whether one comes before the root. In UTF-16 and UTF-32, markup is ASCII with zeros between. */
    static boolean hasDoctype(String raw) {
        String text = raw.replace("\0", "");
        for (int at = text.indexOf('<'); at >= 0; ) {
            boolean isComment = text.startsWith("<!--", at);
            if (!isComment && !text.startsWith("<?", at)) {
                return text.startsWith("<!", at);
            }
            int end = isComment ? text.indexOf("-->", at + "<!--".length()) : text.indexOf("?>", at);
            at = end < 0 ? -1 : text.indexOf('<', end);
        }
        return false;
    }

    /** A class apart, since the method has the same name. */
    public static final class Writers {
        private Writers() {}

        @StaticOf(TransformerFactory.class)
        public static TransformerFactory newDefaultInstance() {
            return TransformerFactory.newInstance();
        }
    }

    private static final class Wary extends DocumentBuilder {
        private final DocumentBuilder own;

        Wary(DocumentBuilder own) {
            this.own = own;
        }

        @Override
        public Document parse(InputSource source) throws SAXException, IOException {
            boolean isText = source.getCharacterStream() != null;
            String raw =
                    isText ? text(source) : new String(source.getByteStream().readAllBytes(), ISO_8859_1);
            Document document = hasDoctype(raw)
                    ? null
                    : own.parse(
                            isText
                                    ? new InputSource(new StringReader(raw))
                                    : new InputSource(new ByteArrayInputStream(raw.getBytes(ISO_8859_1))));
            if (document == null || document.getDoctype() != null) {
                throw new SAXException("DOCTYPE is disallowed");
            }
            return document;
        }

        @Override
        public boolean isNamespaceAware() {
            return own.isNamespaceAware();
        }

        @Override
        public boolean isValidating() {
            return own.isValidating();
        }

        @Override
        public void setEntityResolver(@Nullable EntityResolver resolver) {
            own.setEntityResolver(resolver);
        }

        @Override
        public void setErrorHandler(@Nullable ErrorHandler handler) {
            own.setErrorHandler(handler);
        }

        @Override
        public Document newDocument() {
            return own.newDocument();
        }

        @Override
        public DOMImplementation getDOMImplementation() {
            return own.getDOMImplementation();
        }

        private static String text(InputSource source) throws IOException {
            StringBuilder text = new StringBuilder();
            for (int next; (next = source.getCharacterStream().read()) >= 0; ) {
                text.append((char) next);
            }
            return text.toString();
        }
    }
}
