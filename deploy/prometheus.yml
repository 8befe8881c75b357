rule_files: [alerts.yml]
scrape_configs:
  - job_name: shardtide
    scrape_interval: 30s
    http_sd_configs:
      # A gateway, or their load balancer. While it is away, Prometheus keeps its last list.
      - url: https://g1:7400/v1/targets
        refresh_interval: 30s
        # shardtide token create prometheus --role monitor >shardtide-token
        authorization: { type: Bearer, credentials_file: shardtide-token }
        # tls_config: { ca_file: gateway-authority.pem }
    relabel_configs:
      - { target_label: cluster, replacement: archive }
  # shardtide mirror --follow --metrics 0.0.0.0:7600
  # - { job_name: shardtide-mirror, static_configs: [{ targets: [m1:7600] }] }
