package coref.rpc.tls;

import coref.config.ClusterSecret;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.bc.BcX509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;

/**
 * A P-256 key and a self-signed certificate that follow from the cluster's secret, byte for byte.
 * Every node makes the same ones and trusts only those, so nothing has to be issued or copied.
 */
final class DerivedIdentity {
  static final X500Name NAME = new X500Name("CN=coref node");
  static final String PURPOSE = "tls/key";
  private static final ECNamedDomainParameters CURVE =
      ECNamedDomainParameters.lookup(SECObjectIdentifiers.secp256r1);

  /** Always valid, so that no clock decides anything. RFC 5280 has this date for "no expiry". */
  private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

  private DerivedIdentity() {}

  static boolean isOne(Identity identity) {
    return identity.chain().size() == 1 && identity.toString().equals(NAME.toString());
  }

  static BigInteger scalar(String hex) {
    return new BigInteger(hex, 16).mod(CURVE.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
  }

  static Identity of(ClusterSecret secret) throws IOException, GeneralSecurityException {
    BigInteger scalar = scalar(secret.derive(PURPOSE));
    ECPrivateKeyParameters key = new ECPrivateKeyParameters(scalar, CURVE);
    ECPublicKeyParameters publicKey =
        new ECPublicKeyParameters(CURVE.getG().multiply(scalar), CURVE);
    try {
      X509CertificateHolder certificate =
          new BcX509v3CertificateBuilder(
                  NAME,
                  BigInteger.ONE,
                  Date.from(Instant.EPOCH),
                  Date.from(VALID_UNTIL),
                  NAME,
                  publicKey)
              .build(new DeterministicSigner().build(key));
      byte[] encoded = PrivateKeyInfoFactory.createPrivateKeyInfo(key).getEncoded();
      return new Identity(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded)),
          List.of(new JcaX509CertificateConverter().getCertificate(certificate)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  /** ECDSA as in RFC 6979, without a random number. */
  private static final class DeterministicSigner extends BcECContentSignerBuilder {
    DeterministicSigner() {
      super(new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256), null);
    }

    @Override
    protected Signer createSigner(AlgorithmIdentifier signature, AlgorithmIdentifier digest) {
      return new DSADigestSigner(
          new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest())), new SHA256Digest());
    }
  }
}
