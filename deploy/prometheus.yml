rule_files: [alerts.yml]
scrape_configs:
  - job_name: shardtide
    static_configs:
      - targets: ["c1:7510", "c2:7510", "g1:7500", "g2:7500", "s1:7520", "s1:7521"]
        labels: { cluster: archive }
